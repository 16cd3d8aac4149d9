package org.guardmesh.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.awt.image.BufferedImage;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.imageio.ImageIO;
import org.guardmesh.core.crypto.Person;
import org.guardmesh.core.crypto.SignInKey;
import org.guardmesh.core.crypto.VenueAuthority;
import org.guardmesh.node.client.ApiClient;
import org.guardmesh.node.config.NodeSettings;
import org.guardmesh.node.enrollment.UpdatePublisher;
import org.guardmesh.node.loop.NodeCounter;
import org.guardmesh.node.testing.LocalNodes;
import org.guardmesh.node.testing.MediaSource;
import org.guardmesh.node.testing.SocketClient;
import org.guardmesh.node.testing.Waits;
import org.guardmesh.testing.Gate;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Gate
class HttpApiTest {
  private static final String HOST = "Host: localhost\r\n";
  private static final String AUTHORIZATION = "Authorization: Bearer " + LocalNodes.TOKEN + "\r\n";

  private static LocalNodes nodes;
  private static JsonNode openApi;

  private record Response(int status, String headers, String body) {
    JsonNode parseJson() throws IOException {
      return SocketClient.JSON.readTree(body);
    }
  }

  @BeforeAll
  static void startNodes(@TempDir Path directory) throws Exception {
    nodes = new LocalNodes(directory);
    nodes.restartNode(LocalNodes.SCREEN_ID, "record = true\nrecord_reserve_mib = 0");
    Waits.waitUntil(
        "the screen's first boot has expired",
        () ->
            send(2, "GET /api/v1/neighbors", HOST + AUTHORIZATION, "")
                    .parseJson()
                    .findValuesAsText("verified")
                    .equals(List.of("true", "true"))
                && send(2, "GET /api/v1/evidence", HOST + AUTHORIZATION, "")
                    .body()
                    .contains("recording"));
    openApi = send(1, "GET /openapi.json", HOST, "").parseJson();
  }

  @AfterAll
  static void stopNodes() throws Exception {
    nodes.close();
  }

  @Test
  void documentedExamplesGetTheDocumentedReplies() throws Exception {
    List<String> lines =
        Files.readAllLines(Path.of("../docs/reference/api.md")).stream()
            .filter(line -> line.matches("[<>] .*"))
            .map(line -> line.substring(2))
            .toList();
    assertThat(lines).hasSizeGreaterThan(10);
    SocketClient client = nodes.connect(1);
    for (int index = 0; index < lines.size(); index += 2) {
      String request = lines.get(index);
      String expected = lines.get(index + 1);
      if (request.startsWith("{")) {
        client.sendText(request);
        assertMatchesExample(
            client.takeMessage(message -> true), SocketClient.JSON.readTree(expected));
      } else {
        String[] parts = (request + " ").split(" ", 3);
        Response response = callAndValidate(1, parts[0] + " " + parts[1], parts[2].strip());
        assertThat(response.status()).isEqualTo(Integer.parseInt(expected.substring(0, 3)));
        assertMatchesExample(
            response.parseJson(), SocketClient.JSON.readTree(expected.substring(4)));
      }
    }
  }

  /** An example fixes the fields, the booleans and the strings up to any ellipsis. */
  private static void assertMatchesExample(JsonNode actual, JsonNode expected) {
    assertThat(actual.getNodeType()).as("%s", actual).isEqualTo(expected.getNodeType());
    if (expected.isObject()) {
      assertThat(actual.fieldNames())
          .toIterable()
          .containsExactlyElementsOf(
              expected.properties().stream().map(Map.Entry::getKey).toList());
      expected
          .properties()
          .forEach(field -> assertMatchesExample(actual.get(field.getKey()), field.getValue()));
    } else if (!expected.isNumber()) {
      assertThat(actual.asText()).startsWith(expected.asText().replace("...", ""));
    }
  }

  @Test
  void openApiAndManualListEveryErrorReason() throws IOException {
    Pattern pattern = Pattern.compile("(?:Refused|Api)Exception\\([\\s\\d,]*\"([a-z_]+)\"");
    Set<String> reasons = new TreeSet<>();
    for (String directory : List.of("../core/src/main/java", "src/main/java")) {
      try (Stream<Path> paths = Files.walk(Path.of(directory))) {
        for (Path file : paths.filter(Files::isRegularFile).toList()) {
          pattern
              .matcher(Files.readString(file))
              .results()
              .forEach(match -> reasons.add(match.group(1)));
        }
      }
    }

    JsonNode listed =
        openApi.at("/components/schemas/Error/properties/error/properties/reason/examples");
    assertThat(listed.valueStream().map(JsonNode::asText))
        .isNotEmpty()
        .containsExactlyElementsOf(reasons);
    assertThat(Files.readString(Path.of("../docs/reference/api.md")).split("## Operations", 2)[0])
        .contains(reasons.stream().map(reason -> "`" + reason + "`").toList());
  }

  @Test
  void everyOperationMatchesItsOpenApiSchema() throws Exception {
    String position = "{\"x_m\": 1.5, \"y_m\": -2, \"source\": \"gps\", \"age_ms\": 40}";
    int screenId = LocalNodes.SCREEN_ID;
    String alertId =
        callAndValidate(screenId, "POST /api/v1/alerts", "{\"position\": " + position + "}")
            .parseJson()
            .get("id")
            .asText();
    Map<String, String> bodies = new HashMap<>(createStaffRequests());
    bodies.putAll(
        Map.of(
            "submit_alert",
            "{\"kind\": \"order\", \"subject\": \"all\", \"text\": \"Evacuate\"}",
            "set_pinned",
            "{\"source\": 1}",
            "set_position",
            position,
            "set_talkgroups",
            "{\"talkgroups\": [\"north\"]}",
            "publish_venue_update",
            "{\"update\": \""
                + Base64.getEncoder().encodeToString(nodes.createVenueUpdate())
                + "\"}",
            "ping",
            "{\"target\": 1}"));
    bodies.put("start_call", "{\"peer\": 2}");
    bodies.put("end_call", "{}");
    bodies.put("add_photo", "{\"jpeg\": \"/9j/\"}");
    ByteArrayOutputStream jpeg = new ByteArrayOutputStream();
    ImageIO.write(new BufferedImage(8, 8, BufferedImage.TYPE_INT_RGB), "jpeg", jpeg);
    bodies.put(
        "add_order_photo",
        "{\"jpeg\": \"" + Base64.getEncoder().encodeToString(jpeg.toByteArray()) + "\"}");
    String photo =
        callAndValidate(screenId, "POST /api/v1/order-photos", bodies.get("add_order_photo"))
            .parseJson()
            .get("photo")
            .asText();
    callAndValidate(
        screenId,
        "POST /api/v1/alerts",
        "{\"kind\": \"order\", \"subject\": \"all\", \"photo\": \"" + photo + "\"}");
    bodies.put("start_export", "{\"alert_id\": \"" + alertId + "\"}");
    Waits.waitUntil(
        "the alert is in the log",
        () -> callAndValidate(screenId, "GET /api/v1/alerts", "").body().contains(alertId));
    String exportQuery =
        "?id="
            + callAndValidate(screenId, "POST /api/v1/exports", bodies.get("start_export"))
                .parseJson()
                .get("id")
                .asText();
    Waits.waitUntil(
        "the export is finished",
        () ->
            callAndValidate(screenId, "GET /api/v1/exports" + exportQuery, "")
                .parseJson()
                .hasNonNull("summary"));
    Map<String, String> queries =
        Map.of(
            "get_nearest_guards",
            "?device=1&x_m=-1.5&y_m=2",
            "get_alert_status",
            "?id=" + alertId,
            "get_photo",
            "?sender=1&subject=photo:" + "0".repeat(32),
            "get_order_photo",
            "?photo=" + photo,
            "get_export",
            exportQuery,
            "read_export",
            exportQuery);
    try (MediaSource camera = MediaSource.startCamera(nodes.connect(screenId), 100)) {
      for (String list : List.of("alerts", "contacts", "feeds")) {
        Waits.waitUntil(
            list + " is not empty",
            () ->
                !callAndValidate(screenId, "GET /api/v1/" + list, "")
                    .parseJson()
                    .get(list)
                    .isEmpty());
      }
    }
    for (Map.Entry<String, JsonNode> path : openApi.get("paths").properties()) {
      for (Map.Entry<String, JsonNode> method : path.getValue().properties()) {
        String name = method.getValue().get("operationId").asText();
        if (method.getValue().at("/responses/200/content/application~1json").isObject()) {
          String route =
              method.getKey().toUpperCase(Locale.ROOT)
                  + " "
                  + path.getKey()
                  + queries.getOrDefault(name, "");
          Response response = callAndValidate(screenId, route, bodies.getOrDefault(name, ""));
          assertThat(response.status()).as("%s: %s", route, response.body()).isEqualTo(200);
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          POST /api/v1/alerts     | {"text": 7}                          | 400 | invalid_field   | text must be a string, not 7
          POST /api/v1/alerts     | {"expires_at_ms": 1}                 | 409 | expired         | the node's wall clock is past expires_at_ms
          POST /api/v1/position   | {"latitude": 1, "longitude": 2}      | 409 | unavailable     | latitude and longitude need map_origin
          POST /api/v1/position   | {"latitude": 1, "x_m": 2}            | 400 | invalid_field   | x_m is not a known field
          POST /api/v1/alerts     | {"txet": "x"}                        | 400 | invalid_field   | txet is not a known field
          POST /api/v1/alerts     | {"kind": "confirmed"}                | 400 | invalid_field   | kind must be
          POST /api/v1/alerts     | {"position": {"x_m": 1e999, "y_m": 0}} | 400 | invalid_field | position.x_m must be
          POST /api/v1/alerts     | {"request_id": 99999999999999999999} | 400 | invalid_field   | request_id must be
          POST /api/v1/alerts     | {"text": "x"                         | 400 | invalid_json    | end-of-input
          POST /api/v1/alerts     | [1]                                  | 400 | invalid_json    | expected a JSON object
          POST /api/v1/alerts     | {} {}                                | 400 | invalid_json    | after the JSON object
          POST /api/v1/alerts     | {"text": [[[[[[[[[[1]]]]]]]]]]}      | 400 | invalid_json    | nesting depth
          POST /api/v1/alerts     | {"kind": "order", "subject": "all"}  | 409 | forbidden       | screen
          POST /api/v1/ping       | {}                                   | 400 | invalid_field   | target is required
          POST /api/v1/talkgroups | {"talkgroups": [null]}               | 400 | invalid_field   | an array of strings
          GET /api/v1/alert-status?id=9 | ''                             | 404 | not_found       | not an alert
          GET /api/v1/alerts?cursor=%zz | ''                             | 400 | invalid_request | percent escape
          GET /../Node.class      | ''                                   | 404 | not_found       | no such
          GET /api/v1/socket      | ''                                   | 400 | invalid_request | handshake
          """)
  void badRequestGetsItsCause(String route, String body, int status, String reason, String message)
      throws Exception {
    Response response = send(2, route, HOST + AUTHORIZATION, body);
    assertThat(response.status()).isEqualTo(status);
    assertThat(response.parseJson().at("/error/reason").asText()).isEqualTo(reason);
    assertThat(response.parseJson().at("/error/message").asText()).contains(message);
  }

  @Test
  void oversizedRequestIsRefused() throws Exception {
    Response response =
        send(2, "POST /api/v1/alerts", HOST + AUTHORIZATION + "Content-Length: 70000\r\n", "");
    assertThat(response.status()).isEqualTo(413);
  }

  @Test
  void apiNeedsTheTokenAndAnAllowedOrigin() throws Exception {
    for (String route :
        List.of(
            "GET /api/v1/status", "POST /api/v1/alerts", "GET /api/v1/socket", "GET /metrics")) {
      assertThat(send(2, route, HOST, "").status()).isEqualTo(401);
      assertThat(send(2, route, HOST + "Authorization: Bearer incorrect\r\n", "").status())
          .isEqualTo(401);
      assertThat(
              send(2, route, HOST + AUTHORIZATION + "Origin: http://localhost:1\r\n", "").status())
          .isEqualTo(403);
      assertThat(send(2, route, "Host: rebound.example\r\n" + AUTHORIZATION, "").status())
          .isEqualTo(403);
    }
    for (String origin : List.of("http://localhost", "https://wall.example")) {
      assertThat(
              send(2, "GET /api/v1/status", HOST + AUTHORIZATION + "Origin: " + origin + "\r\n", "")
                  .status())
          .isEqualTo(200);
    }
  }

  @Test
  void consoleAndHealthNeedNoToken() throws Exception {
    Response page = send(2, "GET /", HOST, "");
    assertThat(page.body()).containsIgnoringCase("<!doctype html>");
    assertThat(page.headers()).contains("content-security-policy: default-src 'self'", "text/html");
    assertThat(send(2, "GET /health", HOST, "").body())
        .isEqualTo("{\"healthy\":true,\"problems\":[]}");
  }

  @Test
  void metricsExportEveryCounter() throws Exception {
    String metrics = send(2, "GET /metrics", HOST + AUTHORIZATION, "").body();
    JsonNode counters = callAndValidate(2, "GET /api/v1/counters", "").parseJson().get("counters");
    assertThat(counters.size()).isGreaterThan(NodeCounter.values().length);
    counters
        .fieldNames()
        .forEachRemaining(
            name ->
                assertThat(metrics)
                    .contains(
                        "\nguardmesh_" + name.replaceFirst("_[um]s$", "_seconds") + "_total "));
    assertThat(metrics).contains("guardmesh_neighbors 2.0", "guardmesh_healthy 1.0");
  }

  /** Publishes a staff list, and returns a valid body for each operation on people and devices. */
  private static Map<String, String> createStaffRequests() throws IOException {
    VenueAuthority authority = nodes.getAuthority();
    SignInKey key = new SignInKey("123456", authority.getRoster().getVenueId());
    authority.setStaff(
        List.of(
            new VenueAuthority.StaffMember(new Person("S1", "Operator", List.of()), key, false)));
    new UpdatePublisher(
            authority,
            ApiClient.forNode(NodeSettings.read(nodes.getConfigFile(LocalNodes.SCREEN_ID))))
        .publishUpdates();
    return Map.of(
        "sign_in", "{\"code\": \"123456\"}",
        "sign_out", "{}",
        "move_guards", "{\"devices\": [1, 2], \"zone\": \"north\"}",
        "set_suspended", "{\"device\": 1, \"suspended\": false}",
        "set_battery", "{\"percent\": 80}");
  }

  private static Response callAndValidate(int deviceId, String route, String body)
      throws IOException {
    String[] parts = route.split("[ ?]", -1);
    JsonNode operation = openApi.get("paths").get(parts[1]).get(parts[0].toLowerCase(Locale.ROOT));
    if (!body.isEmpty()) {
      assertValid(SocketClient.JSON.readTree(body), operation.get("requestBody"));
    }
    Response response = send(deviceId, route, HOST + AUTHORIZATION, body);
    assertValid(
        response.parseJson(),
        response.status() == 200
            ? operation.at("/responses/200")
            : openApi.at("/components/responses/Error"));
    return response;
  }

  private static void assertValid(JsonNode value, JsonNode bodyDescription) {
    ObjectNode schema = bodyDescription.at("/content/application~1json/schema").deepCopy();
    schema.set("components", openApi.get("components"));
    assertThat(
            SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12)
                .getSchema(schema)
                .validate(value))
        .as("%s", value)
        .isEmpty();
  }

  /** Writes the request by hand, because HTTP client libraries refuse to send the invalid ones. */
  private static Response send(int deviceId, String route, String headers, String body)
      throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), nodes.getPort(deviceId))) {
      socket.setSoTimeout((int) Waits.TIMEOUT.toMillis());
      String length = body.isEmpty() ? "" : "Content-Length: " + body.length() + "\r\n";
      String request =
          route + " HTTP/1.1\r\nConnection: close\r\n" + headers + length + "\r\n" + body;
      socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
      String[] parts =
          new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8)
              .split("\r\n\r\n", 2);
      return new Response(Integer.parseInt(parts[0].substring(9, 12)), parts[0], parts[1]);
    }
  }
}
