package org.guardmesh.system.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.guardmesh.system.testing.Polling;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;

/** One browser without a camera or microphone, and a new {@link StubNode} for each test. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class PageTestBase {
  static final String MARKUP = "<img src=x onerror=alert(1)><b>=1+1</b>";

  private final int deviceId;
  private final Browser.Viewport viewport;
  Browser page;
  StubNode node;

  PageTestBase(int deviceId, Browser.Viewport viewport) {
    this.deviceId = deviceId;
    this.viewport = viewport;
  }

  @BeforeAll
  void startBrowser() throws IOException {
    page = new Browser(viewport, List.of("--deny-permission-prompts"));
  }

  @BeforeEach
  void startNode() throws IOException {
    node = new StubNode(deviceId);
  }

  @AfterEach
  void stopNode() {
    try {
      page.closePage();
    } finally {
      node.close();
    }
  }

  @AfterAll
  void stopBrowser() {
    if (page != null) {
      page.close();
    }
  }

  /** Waits until the page has made {@code count} requests for {@code op}, and returns the last. */
  Map<String, Object> waitForRequest(String op, int count) {
    Polling.waitUntil(() -> assertThat(node.getRequests(op)).hasSizeGreaterThanOrEqualTo(count));
    return node.getRequests(op).get(count - 1);
  }

  long getToneCount() {
    return page.evaluateLong("probe.toneFrequenciesHz.length");
  }
}
