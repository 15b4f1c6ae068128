@import java.util.List
@import reprise.report.*
@param List<Report.Group> groups
@param boolean openFirst
@for(Report.Group group : HtmlPage.first(groups))
  <details open="${openFirst && group == groups.getFirst()}">
    <summary><b>${Words.count(group.count())}</b><code>${Words.label(group.statement(), 200)}</code></summary>
    @for(Mismatch example : group.examples())
      @template.mismatch(example)
    @endfor
  </details>
@endfor
@template.more(groups.size())
