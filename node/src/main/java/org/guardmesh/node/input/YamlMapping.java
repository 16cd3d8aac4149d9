package org.guardmesh.node.input;

import java.io.StringReader;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.error.MarkedYAMLException;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.nodes.Tag;

/**
 * A YAML mapping that keeps line numbers for error messages. A key that the parsing function never
 * asks for is an error, so that a misspelled option is not ignored.
 */
public final class YamlMapping implements Fields {
  private static final String SECRET_SYNTAX_HINT =
      "check the indentation and the brackets, and put quotes around a value with punctuation";

  private final Path file;
  private final Node node;
  private final boolean hasSecrets;
  private final Map<String, NodeTuple> entries = new LinkedHashMap<>();
  private final Set<String> knownKeys = new LinkedHashSet<>();

  private YamlMapping(Path file, Node node, boolean hasSecrets) {
    this.hasSecrets = hasSecrets;
    this.file = file;
    this.node = node;
    if (!(node instanceof MappingNode mapping)) {
      throw createErrorAt(node, "expected a mapping of 'key: value' pairs");
    }
    for (NodeTuple entry : mapping.getValue()) {
      String key = getScalar("key", entry.getKeyNode());
      if (entries.put(key, entry) != null) {
        throw createErrorAt(entry.getKeyNode(), quoteKey(key) + ": the key is repeated");
      }
    }
  }

  /** Reads {@code file} and converts its top-level mapping with {@code parser}. */
  public static <T> T readFile(Path file, Function<YamlMapping, T> parser) {
    return parseText(file, TextFiles.readText(file), parser);
  }

  /**
   * Reads a file that has passwords. A typing error can make one part of a key or of another value,
   * so its error messages quote no text that may be one.
   */
  public static <T> T readSecretFile(Path file, Function<YamlMapping, T> parser) {
    return parseText(file, TextFiles.readText(file), parser, true);
  }

  /** Converts {@code text} with {@code parser}, naming {@code file} in error messages. */
  public static <T> T parseText(Path file, String text, Function<YamlMapping, T> parser) {
    return parseText(file, text, parser, false);
  }

  private static <T> T parseText(
      Path file, String text, Function<YamlMapping, T> parser, boolean hasSecrets) {
    LoaderOptions options = new LoaderOptions();
    options.setCodePointLimit(TextFiles.MAX_FILE_BYTES);
    options.setMergeOnCompose(true);
    Node root;
    try {
      root = new Yaml(options).compose(new StringReader(text));
    } catch (MarkedYAMLException e) {
      throw new InputException(
          file,
          e.getProblemMark().getLine() + 1,
          "malformed YAML: " + (hasSecrets ? SECRET_SYNTAX_HINT : e.getProblem()));
    } catch (YAMLException e) {
      throw new InputException(file + ": malformed YAML: " + e.getMessage());
    }
    if (root == null) {
      throw new InputException(file + ": the file is empty");
    }
    return convertMapping(file, root, parser, hasSecrets);
  }

  private static <T> T convertMapping(
      Path file, Node node, Function<YamlMapping, T> parser, boolean hasSecrets) {
    YamlMapping mapping = new YamlMapping(file, node, hasSecrets);
    T result = parser.apply(mapping);
    for (String key : mapping.entries.keySet()) {
      if (!mapping.knownKeys.contains(key)) {
        throw mapping.createError(
            key, "unknown key; expected one of " + String.join(", ", mapping.knownKeys));
      }
    }
    return result;
  }

  /** Returns the keys in file order. */
  public List<String> getKeys() {
    return List.copyOf(entries.keySet());
  }

  @Override
  public boolean has(String key) {
    knownKeys.add(key);
    NodeTuple entry = entries.get(key);
    return entry != null && !entry.getValueNode().getTag().equals(Tag.NULL);
  }

  public boolean isMapping(String key) {
    return has(key) && getValue(key) instanceof MappingNode;
  }

  public boolean isMappingList(String key) {
    return has(key)
        && getValue(key) instanceof SequenceNode sequence
        && sequence.getValue().stream().anyMatch(MappingNode.class::isInstance);
  }

  @Override
  public String getString(String key) {
    return getScalar(key, getValue(key));
  }

  /** Returns a required list of single values. One value without brackets is a list of one. */
  public List<String> getStrings(String key) {
    return getValue(key) instanceof SequenceNode sequence
        ? sequence.getValue().stream().map(item -> getScalar(key, item)).toList()
        : List.of(getString(key));
  }

  /** Converts a required nested mapping with {@code parser}. */
  public <T> T getMapping(String key, Function<YamlMapping, T> parser) {
    return convertMapping(file, getValue(key), parser, hasSecrets);
  }

  public <T> T getMapping(String key, Function<YamlMapping, T> parser, T defaultValue) {
    return has(key) ? getMapping(key, parser) : defaultValue;
  }

  /** Converts each mapping of an optional list with {@code parser}. */
  public <T> List<T> getMappings(String key, Function<YamlMapping, T> parser) {
    if (!has(key)) {
      return List.of();
    }
    if (!(getValue(key) instanceof SequenceNode sequence)) {
      throw createError(key, "expected a list, with '- ' before each item");
    }
    return sequence.getValue().stream()
        .map(item -> convertMapping(file, item, parser, hasSecrets))
        .toList();
  }

  /** Returns a required path, resolved against the directory of this file. */
  public Path getPath(String key) {
    try {
      return file.resolveSibling(getString(key));
    } catch (InvalidPathException e) {
      throw createValueError(key, "a file name");
    }
  }

  @Override
  public InputException createError(String key, String message) {
    NodeTuple entry = entries.get(key);
    return createErrorAt(entry == null ? node : entry.getKeyNode(), quoteKey(key) + ": " + message);
  }

  @Override
  public InputException createValueError(String key, String expected) {
    return hasSecrets && getString(key).matches("(?s).*(@|[a-z]:[^0-9]|password).*")
        ? createError(key, "expected " + expected)
        : Fields.super.createValueError(key, expected);
  }

  /** Between braces, the rest of a value after a comma becomes a key without a value. */
  private String quoteKey(String key) {
    NodeTuple entry = entries.get(key);
    boolean hasValue = entry != null && !entry.getValueNode().getTag().equals(Tag.NULL);
    return !hasSecrets
            || entry == null
            || knownKeys.contains(key)
            || (hasValue && key.matches("[\\w -]+"))
        ? key
        : "(text that lacks ': ' or quotes)";
  }

  private Node getValue(String key) {
    if (!has(key)) {
      throw createError(
          key,
          entries.containsKey(key)
              ? "a value is required"
              : "the key is required; found "
                  + String.join(", ", entries.keySet().stream().map(this::quoteKey).toList()));
    }
    return Objects.requireNonNull(entries.get(key)).getValueNode();
  }

  private String getScalar(String key, Node value) {
    if (!(value instanceof ScalarNode scalar)) {
      throw createErrorAt(value, key + ": expected a single value, found a list or mapping");
    }
    return scalar.getValue();
  }

  private InputException createErrorAt(Node location, String message) {
    return new InputException(file, location.getStartMark().getLine() + 1, message);
  }
}
