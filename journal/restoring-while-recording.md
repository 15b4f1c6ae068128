# Restoring while a capture records

No restore could begin before `capture stop`, though the base is whole once `capture start` ends.
Now `restore` takes a capture that records, and the replay after the stop uses that database if nobody has touched it.
