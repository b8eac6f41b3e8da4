# admin-2: with a real model's entry, `status` exited with 4 throughout a rolling upgrade

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** All routers had the same configuration. From the first upgraded router to the last, `status` named
`models.NAME.fingerprint_parts` as differing, so a script that followed the runbook stopped after one router.

**Cause.** Routers compared the JSON of each field of an entry. That table gained two fields in 0.6.0. The upgrade test
had only the simulated model, whose entry has no table, and it did not look at `differing_settings`.

**Fix.** A table is compared field by field, at any depth, among the routers that report that field. It is reported under
a new name, because the router that answers `status` may be of an earlier release and would compare the whole JSON.

**Failed attempts and rejected options.** Omitting the new fields while they have their defaults would agree with 0.5.0,
but then differ from 0.6.0, which reports them. No single value suits both. Reporting only flattened names would hide a
real difference between an earlier and a later router.

**Test.** `test_table_that_gained_a_field_differs_from_an_earlier_release_only_in_its_values`. Both tests of a rolling
upgrade now have an entry with tables, and ask every router for differing settings after each restart.

**Cost.** A router of an earlier release does not compare its tables with those of this one. Any upgraded router does.
