package org.guardmesh.node.input;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A table as a spreadsheet saves it: separated by commas, semicolons or tabs, with the header in
 * any letter case and column order, and with optional title rows, empty rows and extra columns.
 */
public final class CsvTable {
  private static final List<Character> SEPARATORS = List.of(',', ';', '\t');
  private static final int MAX_TITLE_LINES = 20;

  /** What a spreadsheet saves for a failed formula, in any language, or for a too narrow column. */
  private static final Pattern ERROR_VALUE =
      Pattern.compile("#[¡¿]?\\p{Lu}+(/0)?[!?]|#N/?[ABDV]|#{3,}|Err:\\d{3}");

  /** An export writes {@code ="012345"} so that a spreadsheet keeps the leading zeros. */
  private static final Pattern TEXT_FORMULA = Pattern.compile("=\"((?:[^\"]++|\"\")*+)\"");

  private static final Pattern GROUPED_NUMBER = Pattern.compile("-?[1-9]\\d{0,2}([.,'’]\\d{3})+");

  /** A whole number with Western or Indian grouping, and optionally zero decimals. */
  private static final Pattern GROUPED_INTEGER =
      Pattern.compile("(" + GROUPED_NUMBER + "|[1-9]\\d?(,\\d\\d)+,\\d{3})([.,]0{1,2})?");

  private static final Set<String> TRUE_NAMES =
      Set.of(
          "wahr",
          "vrai",
          "verdadero",
          "vero",
          "waar",
          "verdadeiro",
          "prawda",
          "sant",
          "sand",
          "sann",
          "tosi");
  private static final Set<String> FALSE_NAMES =
      Set.of("falsch", "faux", "falso", "onwaar", "fałsz", "falskt", "falsk", "usann", "epätosi");

  private final Path file;
  private final char separator;
  private final Map<String, Integer> columnIndexes = new LinkedHashMap<>();
  private final Set<String> repeatedColumns = new HashSet<>();
  private final int headerLineNumber;

  /** Whether a length in meters has a comma that cannot be a thousands separator. */
  private boolean hasDecimalComma;

  private CsvTable(Path file, char separator, int headerLineNumber) {
    this.headerLineNumber = headerLineNumber;
    this.file = file;
    this.separator = separator;
  }

  /** One data row. An empty cell, or a column that the file lacks, has no value. */
  public final class Row implements Fields {
    private final int lineNumber;
    private final List<String> cells;

    private Row(int lineNumber, List<String> cells) {
      this.lineNumber = lineNumber;
      this.cells = cells;
    }

    public int getLineNumber() {
      return lineNumber;
    }

    /** Returns the text of every cell, including error values. */
    public List<String> listCells() {
      return cells.stream().map(CsvTable::decodeCell).toList();
    }

    /** Returns the table's normalized column names, in file order. */
    public List<String> listColumns() {
      return List.copyOf(columnIndexes.keySet());
    }

    @Override
    public boolean has(String column) {
      return !getCell(column).isEmpty();
    }

    @Override
    public String getString(String column) {
      if (!has(column)) {
        throw createError(column, "the cell is empty");
      }
      if (ERROR_VALUE.matcher(getCell(column)).matches()) {
        throw createError(
            column, "the cell holds a spreadsheet's error value; correct its formula");
      }
      return getCell(column);
    }

    /**
     * Accepts a decimal comma, which LibreOffice and Google Sheets also save between commas. Before
     * exactly three digits, either sign can be a thousands separator.
     */
    @Override
    public BigDecimal getDecimal(String column) {
      String text = getString(column);
      boolean isAmbiguous =
          text.contains(",") ? !hasDecimalComma && separator != ';' : hasDecimalComma;
      if (isAmbiguous && GROUPED_NUMBER.matcher(text).matches()) {
        throw createValueError(column, "a number without a thousands separator");
      }
      return text.matches("-?\\d{1,30},\\d{1,30}")
          ? new BigDecimal(text.replace(',', '.'))
          : Fields.super.getDecimal(column);
    }

    @Override
    public long getLong(String column, long min, long max) {
      rejectGroupedDigits(column);
      return Fields.super.getLong(column, min, max);
    }

    /**
     * Throws if the cell is a whole number with thousands separators. It does not quote the cell.
     */
    public void rejectGroupedDigits(String column) {
      if (GROUPED_INTEGER.matcher(getString(column)).matches()) {
        throw createError(
            column, "the number has a thousands separator; format the column without it");
      }
    }

    /** A spreadsheet saves TRUE and FALSE in its own language. */
    @Override
    public boolean getBoolean(String column) {
      String text = getString(column).toLowerCase(Locale.ROOT);
      return TRUE_NAMES.contains(text)
          || (!FALSE_NAMES.contains(text) && Fields.super.getBoolean(column));
    }

    @Override
    public InputException createError(String column, String message) {
      return new InputException(file, lineNumber, column + ": " + message);
    }

    /** Returns the cell as it is written if it is a text formula, whose text is its value. */
    public Optional<String> findTextFormula(String column) {
      return Optional.of(getRawCell(column)).filter(TEXT_FORMULA.asMatchPredicate());
    }

    private String getCell(String column) {
      return decodeCell(getRawCell(column));
    }

    private String getRawCell(String column) {
      if (repeatedColumns.contains(column)) {
        throw new InputException(file, headerLineNumber, "the column " + column + " is repeated");
      }
      int index = columnIndexes.getOrDefault(column, cells.size());
      return index < cells.size() ? cells.get(index) : "";
    }
  }

  /**
   * Returns the non-empty rows below the first line that names all {@code requiredColumns}.
   *
   * @param requiredColumns lower-case names, with underscores for spaces
   */
  public static List<Row> readRows(Path file, List<String> requiredColumns) {
    // A file that was appended to another keeps its byte order mark.
    List<String> lines =
        TextFiles.readText(file)
            .replace(TextFiles.BYTE_ORDER_MARK, "")
            .replace('\u00A0', ' ')
            .lines()
            .toList();
    List<String> fewestMissing = requiredColumns;
    for (int index = 0; index < Math.min(lines.size(), MAX_TITLE_LINES + 1); index++) {
      String text = String.join("\n", lines.subList(index, lines.size()));
      for (char separator : SEPARATORS) {
        CsvTable table = new CsvTable(file, separator, index + 1);
        List<String> header = table.parseHeader(text);
        List<String> missing = new ArrayList<>(requiredColumns);
        missing.removeAll(header);
        if (missing.isEmpty()) {
          return table.parseRows(header, requiredColumns, text);
        }
        fewestMissing = missing.size() < fewestMissing.size() ? missing : fewestMissing;
      }
    }
    throw new InputException(
        String.format(
            "%s: expected a header row with the columns %s; missing: %s",
            file, String.join(",", requiredColumns), String.join(", ", fewestMissing)));
  }

  private static String decodeCell(String cell) {
    Matcher formula = TEXT_FORMULA.matcher(cell);
    return formula.matches() ? formula.group(1).replace("\"\"", "\"").strip() : cell;
  }

  private static List<String> normalizeColumnNames(List<String> cells) {
    return cells.stream()
        .map(
            cell ->
                cell.replace("\"", "").strip().toLowerCase(Locale.ROOT).replaceAll("\\s+|-", "_"))
        .toList();
  }

  private CsvParser createParser(String text) throws IOException {
    // A parser reads this feature only when it is created.
    CsvParser parser = new CsvFactory().enable(CsvParser.Feature.TRIM_SPACES).createParser(text);
    parser.setSchema(CsvSchema.emptySchema().withColumnSeparator(separator));
    return parser;
  }

  /** Returns the cells of the next row, or null at the end of the text. */
  private static @Nullable List<String> readCells(CsvParser parser) throws IOException {
    if (parser.nextToken() != JsonToken.START_ARRAY) {
      return null;
    }
    List<String> cells = new ArrayList<>();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      cells.add(parser.getText());
    }
    return cells;
  }

  /** Returns the first row's column names, or none if it is not CSV with this separator. */
  private List<String> parseHeader(String text) {
    try (CsvParser parser = createParser(text)) {
      return normalizeColumnNames(Objects.requireNonNullElse(readCells(parser), List.of()));
    } catch (IOException malformed) {
      return List.of();
    }
  }

  private List<Row> parseRows(List<String> header, List<String> requiredColumns, String text) {
    for (int index = 0; index < header.size(); index++) {
      String column = header.get(index);
      if (!column.isEmpty() && columnIndexes.put(column, index) != null) {
        repeatedColumns.add(column);
      }
    }
    List<Row> rows = new ArrayList<>();
    int lineNumber = headerLineNumber;
    try (CsvParser parser = createParser(text)) {
      for (List<String> cells = readCells(parser); cells != null; cells = readCells(parser)) {
        checkQuotes(cells, header.size(), requiredColumns.size(), lineNumber);
        List<String> names = normalizeColumnNames(cells);
        if (names.stream().skip(header.size()).anyMatch(name -> !name.isEmpty())) {
          throw new InputException(
              file, lineNumber, cells.size() + " cells, but the header has " + header.size());
        }
        if (names.containsAll(requiredColumns)) {
          checkRepeatedHeader(names, header, lineNumber);
        } else if (names.stream().anyMatch(name -> !name.isEmpty())) {
          rows.add(new Row(lineNumber, cells.stream().map(String::strip).toList()));
        }
        lineNumber += 1 + (int) String.join("", cells).chars().filter(c -> c == '\n').count();
      }
    } catch (JsonProcessingException e) {
      throw new InputException(file, lineNumber, "malformed CSV: " + e.getOriginalMessage());
    } catch (IOException e) {
      throw InputException.ofUnreadableFile(file, e);
    }
    hasDecimalComma =
        header.stream()
            .filter(column -> column.endsWith("_m") && !repeatedColumns.contains(column))
            .flatMap(column -> rows.stream().map(row -> row.getCell(column)))
            .anyMatch(
                cell -> cell.matches("-?\\d+,\\d+") && !GROUPED_NUMBER.matcher(cell).matches());
    return rows;
  }

  /** Pasted tables repeat the header, which is skipped if it has the same columns. */
  private void checkRepeatedHeader(List<String> names, List<String> header, int lineNumber) {
    int columnCount = Math.min(names.size(), header.size());
    if (!names.subList(0, columnCount).equals(header.subList(0, columnCount))) {
      throw new InputException(
          file, lineNumber, "a second header row has other columns than line " + headerLineNumber);
    }
  }

  /**
   * Two cells of only a quotation mark would enclose all cells between them. The result starts and
   * ends at a cell boundary, and has the separators of a row. A note can do so too, by starting and
   * ending with a line break, but then it leaves its row no longer than the header.
   */
  private void checkQuotes(List<String> cells, int columnCount, int requiredCount, int lineNumber) {
    for (String cell : cells) {
      if (cell.strip().startsWith("=\"") && !TEXT_FORMULA.matcher(cell.strip()).matches()) {
        throw new InputException(
            file,
            lineNumber,
            "a cell that starts with =\" has no closing quotation mark, or an undoubled one; if its text has a separator, remove the =");
      }
      String text = cell.replace(" ", "");
      boolean startsWithSeparator = text.startsWith("" + separator);
      boolean hasBoundaries =
          (startsWithSeparator || text.startsWith("\n"))
              && (text.endsWith("" + separator)
                  || (text.endsWith("\n") && (startsWithSeparator || cells.size() > columnCount)));
      if (hasBoundaries
          && text.contains("\n")
          && text.chars().filter(character -> character == separator).count()
              >= requiredCount - 1) {
        throw new InputException(
            file,
            lineNumber,
            "a cell of only a quotation mark joins this row to the next; replace it with the value");
      }
    }
  }
}
