@import reprise.report.*
@param String what
@param Marks marks
<tr><td class="text">${what}</td><td>${Words.duration(marks.half() * 1e6)}</td><td>${Words.duration(marks.most() * 1e6)}</td><td>${Words.duration(marks.last() * 1e6)}</td></tr>
