# Bug: csv copy drops last row

CSV `COPY` of one column dropped a last row `\.`, which is data in PostgreSQL 18.

Listed by a review (a model) of the project's manual, journal and earlier work.

**Cause.** That line ended the data in every format, for older versions of psql, which send it.

**Fix.** In CSV with one column it is a value. With more columns it cannot be a row, and still ends the data.

**Test.** `test_copy_drops_no_row` in `tests/integration/test_text_values.py`.

**Cost.** As with PostgreSQL 18, an older psql that sends inline CSV data of one column stores its terminator as
a row.
