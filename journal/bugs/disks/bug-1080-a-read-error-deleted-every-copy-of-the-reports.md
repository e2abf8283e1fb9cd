# Bug 1080: a read error deleted every copy of the kept reports

**Found by** a review of the design, and an independent test of failed reads.

**How it showed.** The witnesses started with report files that they could not read. They answered `200 []`, the relay signed a receipt, and all five deleted the file.

**Cause.** `ReportFiles::read` took any failure for "no reports". So did the log of late reports for a bad sector, and a witness that could not open the directory never tried again.

**Fix.** A failed read gets 503, or breaks off an answer that has begun. The directory is opened again each second.

**Tests.** `reports_that_a_server_cannot_read_are_refused_and_earn_no_receipt`, `a_witness_says_that_it_cannot_open_its_reports_and_opens_them_once_it_can` and `test_no_file_that_cannot_be_read_costs_anything`.

**Cost.** A range of reports is read twice. A witness with a lasting bad sector in a file of reports gets no further receipts until somebody deletes that file. It logs the name, and warns.
