package org.guardmesh.system.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.guardmesh.node.api.Json;
import org.guardmesh.system.testing.Polling;
import org.guardmesh.system.testing.Programs;
import org.openqa.selenium.By;
import org.openqa.selenium.ElementNotInteractableException;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.Rectangle;
import org.openqa.selenium.StaleElementReferenceException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** One headless Chromium with one page, driven by real pointer and keyboard input. */
final class Browser implements AutoCloseable {
  /** A viewport in CSS pixels. */
  record Viewport(int width, int height) {}

  static final Viewport PHONE = new Viewport(390, 720);
  static final Viewport LAPTOP = new Viewport(1366, 768);
  static final Viewport WALL = new Viewport(1920, 1080);

  /** Selenium warns that it has no typed DevTools binding, which these tests do not use. */
  private static final Logger SELENIUM_LOGGER = Logger.getLogger("org.openqa.selenium");

  private static final Duration TAP_INTERVAL = Duration.ofMillis(150);

  private final ChromeDriver driver;

  Browser(Viewport viewport, List<String> arguments) throws IOException {
    SELENIUM_LOGGER.setLevel(Level.SEVERE);
    ChromeOptions options = new ChromeOptions();
    options.setBinary(Programs.findProgram("chromium").toFile());
    options.addArguments(
        "--headless",
        "--disable-gpu",
        "--disable-quic",
        "--disable-component-update",
        "--disable-dev-shm-usage",
        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
    options.addArguments(arguments);
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox"); // Chromium refuses to start as root without it.
    }
    options.setScriptTimeout(Polling.TIMEOUT);
    driver =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(Programs.findProgram("chromedriver").toFile())
                .withTimeout(Polling.TIMEOUT)
                .build(),
            options);
    setViewport(viewport);
    // Without an override, a request for the position goes to a location service.
    driver.executeCdpCommand("Emulation.setGeolocationOverride", Map.of());
    try (InputStream probe = Browser.class.getResourceAsStream("probe.js")) {
      addStartupScript(new String(probe.readAllBytes(), StandardCharsets.UTF_8));
    }
  }

  void setViewport(Viewport viewport) {
    driver.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of(
            "width",
            viewport.width(),
            "height",
            viewport.height(),
            "deviceScaleFactor",
            1,
            "mobile",
            false));
  }

  /** Gives every page a satellite fix, and the permission to read it. */
  void setGeolocation(double latitude, double longitude) {
    driver.executeCdpCommand(
        "Browser.setPermission",
        Map.of("permission", Map.of("name", "geolocation"), "setting", "granted"));
    driver.executeCdpCommand(
        "Emulation.setGeolocationOverride",
        Map.of("latitude", latitude, "longitude", longitude, "accuracy", 5));
  }

  /** Runs {@code source} before the scripts of every page that loads afterwards. */
  void addStartupScript(String source) {
    driver.executeCdpCommand("Page.addScriptToEvaluateOnNewDocument", Map.of("source", source));
  }

  /** Opens a node's console, and taps it once so that the browser allows sound. */
  void openConsole(int port, String token) {
    driver.get("http://127.0.0.1:%d/#token=%s".formatted(port, token));
    enableSound();
  }

  void reloadPage() {
    driver.navigate().refresh();
    enableSound();
  }

  /** Suspends or resumes the page, as a phone does while its screen is locked. */
  void setFrozen(boolean isFrozen) {
    driver.executeCdpCommand(
        "Page.setWebLifecycleState", Map.of("state", isFrozen ? "frozen" : "active"));
  }

  /** Leaves the console, which closes its connection and devices. */
  void closePage() {
    driver.get("about:blank");
    assertNoPageErrors();
  }

  /** Returns the value of a JavaScript expression, awaiting it if it is a promise. */
  Object evaluate(String expression, Object... arguments) {
    return driver.executeScript("return " + expression, arguments);
  }

  void openUrl(String url) {
    driver.get(url);
  }

  long evaluateLong(String expression) {
    return ((Number) evaluate(expression)).longValue();
  }

  double[] evaluateNumbers(String expression) {
    return ((List<?>) evaluate(expression))
        .stream().mapToDouble(value -> ((Number) value).doubleValue()).toArray();
  }

  /** Returns the rendered text of each visible element that matches {@code selector}. */
  List<String> getTexts(String selector) {
    String script =
        "[...document.querySelectorAll(arguments[0])]"
            + ".filter(element => element.checkVisibility()).map(element => element.innerText)";
    return ((List<?>) evaluate(script, selector)).stream().map(String::valueOf).toList();
  }

  void waitForText(String selector, String expected) {
    Polling.waitUntil(
        () ->
            assertThat(getTexts(selector))
                .as(() -> describePage(selector))
                .anyMatch(text -> text.contains(expected)));
  }

  void waitForTexts(String selector, String... expected) {
    Polling.waitUntil(() -> assertThat(getTexts(selector)).as(selector).containsExactly(expected));
  }

  void waitForCount(String selector, int expected) {
    Polling.waitUntil(
        () -> assertThat(getTexts(selector)).as(() -> describePage(selector)).hasSize(expected));
  }

  void waitForCondition(String expression) {
    Polling.waitUntil(
        () -> assertThat(evaluate(expression)).as(() -> describePage(expression)).isEqualTo(true));
  }

  /** Clicks an element, once it has stopped moving. */
  void click(String selector) {
    repeatUntilAccepted(selector, "click", WebElement::click, () -> {});
  }

  /** Clicks an element once, whether or not the page accepts that. */
  void tap(String selector) {
    findElement(selector).click();
    waitForHold();
  }

  /**
   * Taps {@code count} times on the point where an element is at first, as an agitated user does.
   * The events' timestamps are {@link #TAP_INTERVAL} apart, however late the driver delivers them.
   */
  void tapRepeatedly(String selector, int count) {
    click(selector);
    double[] point = evaluateNumbers("[probe.lastPress.x, probe.lastPress.y]");
    long firstTapMs = evaluateLong("probe.lastTapMs");
    suspendHoldTimers();
    for (int index = 1; index < count; index++) {
      long tapMs = firstTapMs + index * TAP_INTERVAL.toMillis();
      while (System.currentTimeMillis() < tapMs) {
        LockSupport.parkUntil(tapMs);
      }
      for (String type : List.of("mousePressed", "mouseReleased")) {
        driver.executeCdpCommand(
            "Input.dispatchMouseEvent",
            Json.createObject(
                "type",
                type,
                "x",
                point[0],
                "y",
                point[1],
                "button",
                "left",
                "clickCount",
                1,
                "timestamp",
                tapMs / 1000.0));
      }
    }
    evaluate("restoreTimers()");
  }

  /** Holds a button for as long as a deliberate action needs. */
  void hold(String selector) {
    press(selector);
    waitForHold();
    release();
  }

  /** Timers fire in order, so this outlasts a hold that has begun, however slow the machine is. */
  void waitForHold() {
    evaluate("new Promise(resolve => setTimeout(resolve, 700))");
  }

  void type(String selector, CharSequence text) {
    findElement(selector).sendKeys(text);
  }

  void selectOption(String selector, String value) {
    findElement(selector).findElement(By.cssSelector("[value='" + value + "']")).click();
  }

  /** Chooses {@code file} in a file input, which may be hidden. */
  void chooseFile(String selector, Path file) {
    driver.findElement(By.cssSelector(selector)).sendKeys(file.toString());
  }

  void replaceText(String selector, String text) {
    type(selector, Keys.chord(Keys.CONTROL, "a") + text);
  }

  /** Puts a finger on an element until {@link #liftFingers}. */
  void touch(String selector) {
    driver.executeCdpCommand(
        "Emulation.setTouchEmulationEnabled", Map.of("enabled", true, "maxTouchPoints", 2));
    dispatchTouch("touchStart", List.of(createTouchPoint(0, selector)));
  }

  /** Taps {@code selector} while the first finger stays on {@code heldSelector}. */
  void tapWithSecondFinger(String heldSelector, String selector) {
    Object second = createTouchPoint(1, selector);
    dispatchTouch("touchStart", List.of(createTouchPoint(0, heldSelector), second));
    dispatchTouch("touchEnd", List.of(second));
  }

  /** Drags a finger upwards from an element, and rests it there for as long as a hold takes. */
  void swipeUpFrom(String selector) {
    suspendHoldTimers();
    touch(selector);
    Rectangle bounds = findElement(selector).getRect();
    for (int offsetPx = 10; offsetPx <= 40; offsetPx += 10) {
      dispatchTouch(
          "touchMove",
          List.of(
              Map.of(
                  "id",
                  0,
                  "x",
                  bounds.x + bounds.width / 3,
                  "y",
                  bounds.y + bounds.height / 2 - offsetPx)));
    }
    evaluate("restoreTimers()");
    waitForHold();
    liftFingers();
  }

  void liftFingers() {
    dispatchTouch("touchEnd", List.of());
  }

  /** Waits until the top and the bottom of an element are in view, with nothing over them. */
  void waitUntilUncovered(String selector) {
    Polling.waitUntil(
        () ->
            assertThat(evaluate("probe.isUncovered(arguments[0])", selector))
                .as(selector)
                .isEqualTo(true));
  }

  /** Holds the pointer down on an element until {@link #release}. */
  void press(String selector) {
    repeatUntilAccepted(
        selector,
        "pointerdown",
        element -> new Actions(driver, Duration.ZERO).clickAndHold(element).perform(),
        this::release);
  }

  void release() {
    new Actions(driver).release().perform();
  }

  void setDownloadDirectory(Path directory) {
    driver.executeCdpCommand(
        "Browser.setDownloadBehavior",
        Map.of("behavior", "allow", "downloadPath", directory.toString()));
  }

  void saveScreenshot(Path file) throws IOException {
    Files.write(file, driver.getScreenshotAs(OutputType.BYTES));
  }

  @Override
  public void close() {
    try {
      assertNoPageErrors();
    } finally {
      driver.quit();
    }
  }

  /**
   * Repeats {@code input} until the element has accepted a press and received {@code eventType}. A
   * page refuses input on a control that has just moved, and input misses a control that moves
   * after the driver has located it. A user tries again in both cases.
   */
  private void repeatUntilAccepted(
      String selector, String eventType, Consumer<WebElement> input, Runnable undo) {
    Polling.waitUntil(
        () -> {
          try {
            WebElement element = findElement(selector);
            evaluate("probe.setInputTarget(arguments[0])", element);
            input.accept(element);
          } catch (StaleElementReferenceException | ElementNotInteractableException failure) {
            throw new AssertionError(selector + " is removed or covered", failure);
          }
          if (evaluate("probe.hasAcceptedInput(arguments[0])", eventType).equals(false)) {
            undo.run();
            waitForHold();
            throw new AssertionError(selector + " has refused or not received " + eventType);
          }
        });
  }

  /** Defers the end of each hold until {@code restoreTimers}, since slow input can outlast one. */
  private void suspendHoldTimers() {
    evaluate(
        """
        void (original => {
          window.restoreTimers = () => { window.setTimeout = original; };
          window.setTimeout = (callback, delayMs) => {
            if (delayMs !== 700) return original(callback, delayMs);
            const id = setInterval(() => {
              if (window.setTimeout !== original) return;
              clearInterval(id);
              callback();
            }, delayMs);
            return id;
          };
        })(window.setTimeout)""");
  }

  private Object createTouchPoint(int fingerId, String selector) {
    Rectangle bounds = findElement(selector).getRect();
    return Map.of(
        "id",
        fingerId,
        "x",
        bounds.x + bounds.width * (fingerId + 1) / 3,
        "y",
        bounds.y + bounds.height / 2);
  }

  private void dispatchTouch(String type, List<Object> points) {
    driver.executeCdpCommand(
        "Input.dispatchTouchEvent", Map.of("type", type, "touchPoints", points));
  }

  private String describePage(String selector) {
    return selector
        + " in: "
        + evaluate("document.body.innerText.replace(/\\n+/g, ' | ').slice(0, 1500)");
  }

  private void enableSound() {
    waitForText("#link-status", "");
    waitForCount("#startup", 0);
    // The header's parts move while the page connects, but its corner has no control.
    new Actions(driver, Duration.ZERO).moveToLocation(2, 2).click().perform();
    waitForCount("#muted", 0);
  }

  private WebElement findElement(String selector) {
    waitForText(selector, "");
    return driver.findElements(By.cssSelector(selector)).stream()
        .filter(WebElement::isDisplayed)
        .findFirst()
        .orElseThrow(() -> new AssertionError(selector + " is not displayed"));
  }

  /** Uncaught exceptions and Content Security Policy violations fail every test. */
  private void assertNoPageErrors() {
    assertThat(driver.manage().logs().get(LogType.BROWSER).getAll())
        .filteredOn(entry -> entry.getLevel().equals(Level.SEVERE))
        .map(LogEntry::getMessage)
        .filteredOn(
            message ->
                !message.matches(
                    ".*(Failed to load|WebSocket connection|^about:blank - .*icon.svg).*"))
        .isEmpty();
  }
}
