@import reprise.report.*
@param Report.Group group
@param boolean open
<details open="${open}">
  <summary><b>${Words.count(group.count())}</b><code>${Words.label(group.statement(), 200)}</code></summary>
  @for(Mismatch example : group.examples())
    @template.mismatch(example)
  @endfor
</details>
