package org.guardmesh.lab.chaos;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.guardmesh.core.api.Protocol;
import org.guardmesh.core.platform.NodeConfig;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.platform.Storage;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.history.HistorySink;
import org.jspecify.annotations.Nullable;

/**
 * Checks each saved report against the bytes that the disks have synced. The history alone cannot
 * reveal a receipt that precedes its sync by a few milliseconds, because the alert is still shown.
 * Not thread-safe.
 */
final class DiskAudit implements HistorySink {
  /** The key that a scripted client appends to an alert's text, which a log stores verbatim. */
  private static final Pattern ALERT_KEY = Pattern.compile(" #(\\d+\\.)(\\d+)");

  private final Map<String, Map<Integer, Role>> holdersByKey = new HashMap<>();
  private final List<String> violations = new ArrayList<>();

  /** Returns a factory whose nodes' disks this audit observes. */
  Protocol.Factory observeDisks(Protocol.Factory factory) {
    return (config, credentials, host, storage, listener, entropy) ->
        factory.create(
            config, credentials, host, new ObservedStorage(config, storage), listener, entropy);
  }

  List<String> getViolations() {
    return violations;
  }

  @Override
  public void accept(HistoryEvent event) {
    if (event instanceof HistoryEvent.AlertSaved saved) {
      Map<Integer, Role> others = new TreeMap<>(holdersByKey.getOrDefault(saved.key(), Map.of()));
      boolean isOnSender = others.remove(saved.device()) != null;
      others.values().removeIf(role -> !role.isAttended());
      if (!others.containsValue(Role.SCREEN) && !(isOnSender && others.size() >= 2)) {
        violations.add(
            saved.key()
                + " at "
                + saved.timeMs()
                + " ms, synced by "
                + holdersByKey.get(saved.key()));
      }
    }
  }

  private final class ObservedStorage implements Storage {
    private final NodeConfig config;
    private final Storage storage;

    ObservedStorage(NodeConfig config, Storage storage) {
      this.config = config;
      this.storage = storage;
    }

    @Override
    public List<String> listFiles() throws IOException {
      return storage.listFiles();
    }

    @Override
    public @Nullable Reserve openReserve() {
      return storage.openReserve();
    }

    @Override
    public byte[] readFile(String name) throws IOException {
      byte[] contents = storage.readFile(name);
      recordKeys(contents);
      return contents;
    }

    @Override
    public byte[] readRange(String name, long offset, int maxLength) throws IOException {
      byte[] contents = storage.readRange(name, offset, maxLength);
      recordKeys(contents);
      return contents;
    }

    @Override
    public void append(String name, byte[] bytes, Completion completion) {
      storage.append(
          name,
          bytes,
          failure -> {
            if (failure == null) {
              recordKeys(bytes);
            }
            completion.onComplete(failure);
          });
    }

    @Override
    public void delete(String name, Completion completion) {
      storage.delete(name, completion);
    }

    private void recordKeys(byte[] bytes) {
      Matcher key = ALERT_KEY.matcher(new String(bytes, StandardCharsets.ISO_8859_1));
      while (key.find()) {
        // The bytes after the text can be digits by chance, so each prefix can be the key.
        for (int length = 1; length <= key.group(2).length(); length++) {
          holdersByKey
              .computeIfAbsent(
                  key.group(1) + key.group(2).substring(0, length), unused -> new TreeMap<>())
              .put(config.deviceId(), config.role());
        }
      }
    }
  }
}
