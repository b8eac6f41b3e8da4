# durability-7: a restored ledger overwrote a complete export with a partial one

**Found by** an independent tester of durability (a model).

**How it showed.** A backup older than the retention period was restored. Its last hour was exported again, and the
receipts after the backup were then in no file.

**Cause.** The export replaced any file of the same name.

**Fix.** An export replaces only a file with the same content. Otherwise its name gets a digest of its content.

**Rejected options.** Skipping the export would lose the receipts that were settled only after the restore.

**Test.** `test_export_of_a_restored_hour_keeps_the_earlier_file`.

**Cost.** After such a restore, a receipt may be in two files.
