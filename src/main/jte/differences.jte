@import java.util.List
@import java.util.Objects
@import reprise.run.Environment
@param List<Environment.Difference> differences
@if(!differences.isEmpty())
  <table class="figures usage">
    <tr><th class="text">What differed</th><th class="text">A</th><th class="text">B</th></tr>
    @for(var it : differences)
      <tr>
        <td class="text">${it.what()}</td>
        <td class="text">${Objects.toString(it.a(), "none")}</td>
        <td class="text">${Objects.toString(it.b(), "none")}</td>
      </tr>
    @endfor
  </table>
@endif
