# PostgreSQL 15.20 and `pg_upgrade` 18.6

Installing PL/Perl for the tests brought Debian's security update from 15.18 to 15.20. That version gives each new column the option `pg_attver`. The newest 18 that the tests can
install is 18.6, whose `pg_upgrade` dumps the option and then rejects it. Reprise has no part in that, but every case that runs `pg_upgrade` failed in its set-up.

`.ci/run` now asks for the point release's build. Clearing the option in the tests' clones was not tried: it is an edit of the catalog, which `adopt` is meant to refuse.
The suite has not run on 15.20.
