@import reprise.report.*
@param String statement
@param double ratio
@param Diagnosis why
@param boolean open
@if(why.request() != null)
  <details open="${open}">
    <summary><b>${Words.change(ratio)}</b><code>${Words.label(statement, 200)}</code></summary>
    <article>
      <h3>${why.caption()}</h3>
      @if(why.sql() != null)
        <pre>${Words.label(why.sql(), 2000)}@if(!why.parameters().isEmpty())<br><span>with</span> ${HtmlPage.parameters(why.parameters())}@endif</pre>
      @endif
      @template.usage(why.server(), "For each request, by the server's own count")
      @if(!why.plans().isEmpty())
        <h4>${why.planNote()}</h4>
        <table class="plans">
          @for(PlanDiff.Row row : why.plans())
            <tr class="${row.differs() ? "differs" : "same"}"><td>${row.a()}</td><td>${row.b()}</td></tr>
          @endfor
        </table>
      @endif
    </article>
  </details>
@endif
