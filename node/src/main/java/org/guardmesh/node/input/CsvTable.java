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
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * A table as a spreadsheet saves it: separated by commas, semicolons or tabs, with the header in
 * any letter case and column order, and with optional title rows, empty rows and extra columns.
 */
public final class CsvTable {
  private static final List<Character> SEPARATORS = List.of(',', ';', '\t');
  private static final int MAX_TITLE_LINES = 20;

  private final Path file;
  private final char separator;
  private final Map<String, Integer> columnIndexes = new LinkedHashMap<>();

  private CsvTable(Path file, char separator) {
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
      return getCell(column);
    }

    /** Accepts the decimal comma of the locales whose spreadsheets separate with semicolons. */
    @Override
    public BigDecimal getDecimal(String column) {
      String text = getString(column);
      boolean hasDecimalComma = separator == ';' && text.matches("-?\\d{1,30},\\d{1,30}");
      return hasDecimalComma
          ? new BigDecimal(text.replace(',', '.'))
          : Fields.super.getDecimal(column);
    }

    @Override
    public InputException createError(String column, String message) {
      return new InputException(file, lineNumber, column + ": " + message);
    }

    private String getCell(String column) {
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
    List<String> lines = TextFiles.readText(file).lines().toList();
    List<String> fewestMissing = requiredColumns;
    for (int index = 0; index < Math.min(lines.size(), MAX_TITLE_LINES + 1); index++) {
      for (char separator : SEPARATORS) {
        List<String> header =
            Arrays.stream(lines.get(index).split(String.valueOf(separator), -1))
                .map(CsvTable::normalizeColumnName)
                .toList();
        List<String> missing = new ArrayList<>(requiredColumns);
        missing.removeAll(header);
        if (missing.isEmpty()) {
          return new CsvTable(file, separator).parseRows(header, lines, index + 1);
        }
        fewestMissing = missing.size() < fewestMissing.size() ? missing : fewestMissing;
      }
    }
    throw new InputException(
        String.format(
            "%s: expected a header row with the columns %s; missing: %s",
            file, String.join(",", requiredColumns), String.join(", ", fewestMissing)));
  }

  private static String normalizeColumnName(String cell) {
    return stripSpaces(cell.replace("\"", "")).toLowerCase(Locale.ROOT).replaceAll("[ -]", "_");
  }

  private static String stripSpaces(String cell) {
    return cell.replace('\u00A0', ' ').strip();
  }

  private List<Row> parseRows(List<String> header, List<String> lines, int headerLineNumber) {
    for (int index = 0; index < header.size(); index++) {
      String column = header.get(index);
      if (!column.isEmpty() && columnIndexes.put(column, index) != null) {
        throw new InputException(file, headerLineNumber, "the column " + column + " is repeated");
      }
    }
    List<Row> rows = new ArrayList<>();
    String body = String.join("\n", lines.subList(headerLineNumber, lines.size()));
    int lineNumber = headerLineNumber + 1;
    try (CsvParser parser = new CsvFactory().createParser(body)) {
      parser.setSchema(CsvSchema.emptySchema().withColumnSeparator(separator));
      parser.enable(CsvParser.Feature.TRIM_SPACES);
      while (parser.nextToken() == JsonToken.START_ARRAY) {
        List<String> cells = new ArrayList<>();
        int lineCount = 1;
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          cells.add(stripSpaces(parser.getText()));
          lineCount += (int) parser.getText().chars().filter(c -> c == '\n').count();
        }
        if (cells.stream().skip(header.size()).anyMatch(cell -> !cell.isEmpty())) {
          throw new InputException(
              file, lineNumber, cells.size() + " cells, but the header has " + header.size());
        }
        if (cells.stream().anyMatch(cell -> !cell.isEmpty())) {
          rows.add(new Row(lineNumber, cells));
        }
        lineNumber += lineCount;
      }
    } catch (JsonProcessingException e) {
      throw new InputException(file, lineNumber, "malformed CSV: " + e.getOriginalMessage());
    } catch (IOException e) {
      throw InputException.ofUnreadableFile(file, e);
    }
    return rows;
  }
}
