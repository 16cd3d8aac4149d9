# Localized spreadsheets were refused or misread

- **Found by** saving rosters and staff lists with LibreOffice 7.4 in English, German and French number formats (model-run).
- **Symptom.** `"1,50"` between commas, `WAHR` and `VRAI` were refused. The code `"204,816"` was stored with its comma, and the device ID `1.000` as 1.
- **Cause.** Only a file with semicolons could have a decimal comma, and thousands separators were not recognized.
- **Fix.** Any file can have decimal commas and translated booleans. A thousands separator is refused in an integer and a code, and in a length whose sign
  differs from the file's decimal sign.
- **Limit.** `1.200` in a file without any decimal comma is 1.2, as is `1,200` in a file with semicolons: both are also clean values.
- **Test.** `VenueCommandTest.readsLocalizedNumbersAndBooleansAndRefusesThousandsSeparators`.
