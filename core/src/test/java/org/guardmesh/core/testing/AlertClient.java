package org.guardmesh.core.testing;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.guardmesh.core.api.ClientListener;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.service.alert.AlertApi.Draft;
import org.guardmesh.core.service.alert.AlertApi.Kind;
import org.guardmesh.core.service.alert.AlertApi.Status;

/** A device's alert client, which keeps its cursor across the node's restarts. */
public final class AlertClient {
  private final TestDevice device;
  private final FaultyDisk disk;
  private final List<AlertApi.Entry> entries = new ArrayList<>();
  private final Map<String, Status> reportedStatuses = new LinkedHashMap<>();
  private final List<String> urgentIds = new ArrayList<>();
  private long urgentSerial;
  private MeshNode node;
  private String cursor = "";

  /** Boots {@code device}. */
  public AlertClient(TestDevice device) {
    this.device = device;
    this.disk = new FaultyDisk(device);
    restart();
  }

  /** Boots each of {@code devices}. */
  public static List<AlertClient> bootAll(List<TestDevice> devices) {
    return devices.stream().map(AlertClient::new).toList();
  }

  /** Cuts the power, if it is on, and boots again. */
  public void restart() {
    ClientListener listener =
        (ClientListener)
            Proxy.newProxyInstance(
                ClientListener.class.getClassLoader(),
                new Class<?>[] {ClientListener.class},
                (proxy, method, arguments) -> {
                  if (method.getName().equals("onAlertStatus")) {
                    reportedStatuses.put((String) arguments[0], (Status) arguments[1]);
                  }
                  return null;
                });
    urgentSerial = 0;
    node = device.bootNode(listener, disk);
  }

  /** Restarts with {@code files} as the disk, and forgets the entries read, but not the cursor. */
  public void restartWithDisk(Map<String, byte[]> files) {
    device.getFiles().clear();
    device.getFiles().putAll(files);
    entries.clear();
    restart();
  }

  public String send(String text) throws RefusedException {
    return getAlerts().submitAlert(Draft.ofText(text, false));
  }

  public String send(Kind kind, String subject) throws RefusedException {
    return getAlerts().submitAlert(new Draft(kind, "", false, "", subject, null, 0));
  }

  /** Reads on from the cursor, and returns every entry read so far. */
  public List<AlertApi.Entry> readEntries() {
    for (AlertApi.Entry entry : getAlerts().readAlerts(cursor, Integer.MAX_VALUE)) {
      entries.add(entry);
      cursor = entry.cursor();
    }
    return entries;
  }

  /** Reads on in the urgent alerts, and returns the ID of each that was read so far. */
  public List<String> readUrgentIds() {
    AlertApi.UrgentPage page = getAlerts().readUrgentAlerts("", urgentSerial, Integer.MAX_VALUE);
    urgentSerial = page.lastSerial();
    page.entries().forEach(entry -> urgentIds.add(entry.id()));
    return urgentIds;
  }

  /** Returns the texts of {@link #readEntries}. */
  public List<String> readTexts() {
    return readEntries().stream().map(entry -> entry.content().text()).toList();
  }

  /** Returns the texts that a new client would read. */
  public List<String> listStoredTexts() {
    return getAlerts().readAlerts("", Integer.MAX_VALUE).stream()
        .map(entry -> entry.content().text())
        .toList();
  }

  /** Returns the last status that the node reported for each ID, over all boots. */
  public Map<String, Status> getReportedStatuses() {
    return reportedStatuses;
  }

  public long getCounter(String name) {
    return node.getCounters().getOrDefault(name, 0L);
  }

  public AlertApi getAlerts() {
    return node.getAlerts();
  }

  public MeshNode getNode() {
    return node;
  }

  public TestDevice getDevice() {
    return device;
  }

  public FaultyDisk getDisk() {
    return disk;
  }
}
