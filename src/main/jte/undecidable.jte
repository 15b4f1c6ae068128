@import reprise.report.*
@param Report report
<h2>Undecidable requests <span>${Words.count(report.undecidable())} that may differ from production without a regression, earliest first</span></h2>
@if(!report.undecidableStatements().isEmpty())
  <p class="note">The earliest often causes the rest. <code>reprise explain ${report.run()} ${report.undecidableStatements().getFirst().firstRequest()}</code> prints it in full. ${report.acceptAdvice()}</p>
@endif
@for(UndecidableStatement statement : report.undecidableStatements())
  <details open="${!statement.accepted()}">
    <summary><b>${Words.count(statement.count())}</b><code>${Words.label(statement.statement(), 200)}</code></summary>
    @for(UndecidableStatement.Example example : statement.examples())
      <article>
        <h3>${statement.title()} <span>${example.caption()}</span></h3>
        @template.results(example.request())
      </article>
    @endfor
  </details>
@endfor
@if(!report.unlistedNote().isEmpty())
  <p class="note">${report.unlistedNote()}</p>
@endif
