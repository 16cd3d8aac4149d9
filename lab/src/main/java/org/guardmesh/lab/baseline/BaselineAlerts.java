package org.guardmesh.lab.baseline;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** Alerts that are flooded once and kept in memory. None is ever reported saved. */
final class BaselineAlerts implements AlertApi {
  private static final int MAX_TEXT_BYTES = 1200;
  private static final Position UNKNOWN_POST = new Position(0, 0);

  private final NodeContext context;
  private final Forwarder forwarder;
  private final Listener listener;
  private final List<Entry> entries = new ArrayList<>();
  private final String cursorPrefix;

  BaselineAlerts(NodeContext context, Forwarder forwarder, Listener listener) {
    this.context = context;
    this.forwarder = forwarder;
    this.listener = listener;
    cursorPrefix = Integer.toHexString(context.getRandom().nextInt()) + ":";
  }

  @Override
  public String submitAlert(Draft draft, long ageMs) throws RefusedException {
    if (draft.text().getBytes(StandardCharsets.UTF_8).length > MAX_TEXT_BYTES) {
      throw new RefusedException("too_large", "text exceeds " + MAX_TEXT_BYTES + " bytes");
    }
    WireWriter writer = new WireWriter();
    writer.writeLong(context.getRandom().nextLong());
    writer.writeString(draft.text());
    byte[] body = writer.toByteArray();
    forwarder.send(Packet.Data.EVERYONE, Packet.Port.ALERT, body);
    onAlert(context.getDeviceId(), new WireReader(body));
    return entries.get(entries.size() - 1).id();
  }

  void onAlert(int sender, WireReader reader) {
    String id = sender + "-" + Long.toHexString(reader.readLong());
    Draft content = Draft.ofText(reader.readString(MAX_TEXT_BYTES), false);
    String cursor = cursorPrefix + (entries.size() + 1);
    entries.add(new Entry(cursor, id, sender, 0, 0, UNKNOWN_POST, content, false, false));
    listener.onAlertsAvailable();
  }

  @Override
  public List<Entry> readAlerts(String cursor, int limit) {
    int start =
        cursor.startsWith(cursorPrefix)
            ? Integer.parseInt(cursor.substring(cursorPrefix.length()))
            : 0;
    return entries.subList(start, entries.size()).stream().limit(limit).toList();
  }

  @Override
  public UrgentPage readUrgentAlerts(String cursor, long afterSerial, int limit) {
    return new UrgentPage(List.of(), 0);
  }

  @Override
  public @Nullable Status getAlertStatus(String id) {
    return id.startsWith(context.getDeviceId() + "-") ? Status.SENDING : null;
  }

  @Override
  public boolean isCurrent() {
    return true;
  }
}
