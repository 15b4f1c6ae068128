@import java.util.List
@import reprise.report.*
@param String title
@param List<Comparison.Change> changes
@param String order = "by total time"
@param String style = "plain"
@if(!changes.isEmpty())
  <h2>${title} <span>${order}, A → B</span></h2>
  <table class="figures">
    <tr><th class="text">Statement</th><th>Count</th><th>p50</th><th>p99</th><th>Total</th><th>Change</th><th>Noise</th></tr>
    @for(Comparison.Change change : HtmlPage.first(changes))
      <tr>
        <td class="text"><code>${Words.label(change.statement(), 200)}</code></td>
        @template.latencies(change.a(), change.b())
        <td class="${style}">${Words.change(change.ratio())} ${Words.lower(change.measure())}</td>
        <td>${Words.change(change.noiseRatio())}</td>
      </tr>
    @endfor
  </table>
  @template.more(changes.size())
@endif
