@import reprise.report.*
@param TimeSpent time
!{SliceTimes slices = time.slices();}
<p class="note">${time.waitsText()} ${time.leastText()}</p>
<table class="figures">
  <tr><th class="text">Since the run began</th><th>Half</th><th>90%</th><th>The last</th></tr>
  @if(slices != null)
    @template.marks("Slices had their first rows", slices.loaded())
  @endif
  @template.marks("Requests had run", time.requests())
  @if(slices != null)
    @template.marks("Slices had ended", slices.ended())
  @endif
</table>
@if(slices != null)
  <p class="note">${slices.whyLast()}</p>
@endif
