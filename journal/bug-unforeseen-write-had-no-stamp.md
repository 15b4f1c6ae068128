# An unforeseen write had no stamp

**Found by** a model-written neighbour of the ordering's other cases. An index's function wrote to a second table, and a read of that table ran ahead of it.

**Cause.** Index expressions are not followed, and nothing compared a transaction's row changes with its stamps.

**Fix.** A statement takes all of each table that its row changes show, and that no text of its transaction can write.

**Left.** Without row changes, such a write is still unseen. So are the reads of such a function.

**Cost.** The stop looks at each row change once more.

**Tests.** The script `index-expression-writes`. Seeds from 80,000 on generate the forms of the other ordering bugs, and six of them passed.
