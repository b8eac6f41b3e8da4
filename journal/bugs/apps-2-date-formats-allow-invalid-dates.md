# apps-2: the date formats allowed invalid values

**Status.** Fixed.

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** `parse()` raised for 12 of 60 answers with a `datetime`, such as `0900-02-29t00:41:05z`.

**Cause.** llguidance's expressions allow February 29 of every year, the year 0, and second 60 of every minute.

**Fix.** `grammar/rewriting.py` replaces the three formats by exact patterns. It also limits a `hostname` to 253 characters, and moves exclusive bounds, which a long decimal reached as a double.

**Failed attempts and rejected options.** The next double as an inclusive bound still allowed `0.999…` under a bound of 1, because llguidance's JSON parser rounds `0.9999999999999999` to 1. Bounds now move by a relative 10⁻¹⁴.

**Test.** `tests/unit/grammar/test_rewriting.py`.

**Cost.** No leap second and no lowercase `t` or `z`. A matcher with a `date-time` takes 0.87 ms instead of 0.69.
