@import java.util.List
@import reprise.report.*
@param List<Report.Group> groups
@param boolean openFirst
!{List<Report.Group> shown = HtmlPage.first(groups); int unfolded = Math.min(shown.size(), 6);}
@for(Report.Group group : shown.subList(0, unfolded))
  @template.group(group = group, open = openFirst && group == shown.getFirst())
@endfor
@if(unfolded < shown.size())
  <details class="rest">
    <summary>${Words.count(groups.size() - unfolded, "more statement", "more statements")}</summary>
    @for(Report.Group group : shown.subList(unfolded, shown.size()))
      @template.group(group, false)
    @endfor
    @template.more(groups.size())
  </details>
@endif
