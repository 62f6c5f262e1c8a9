package dev.piecewise.cli.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.TestCluster;
import dev.piecewise.cli.wire.Programs;
import java.io.File;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogType;

/**
 * Headless Chromium. Closing it demands that no page raised an error, or tried to load anything.
 */
public final class Browser implements AutoCloseable {
  private final ChromeDriver driver;

  public Browser() {
    Programs.require("chromium", "chromium");
    Programs.require("chromedriver", "chromium-driver");
    var options =
        new ChromeOptions()
            .setBinary(onPath("chromium"))
            .addArguments("--headless", "--window-size=1400,900", "--disable-gpu", "--disable-quic")
            .addArguments("--disable-background-networking", "--disable-component-update")
            .addArguments("--disable-sync", "--no-first-run");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    // Given both programs, Selenium downloads nothing.
    var service = new ChromeDriverService.Builder().usingDriverExecutable(onPath("chromedriver"));
    driver = new ChromeDriver(service.build(), options);
  }

  private static File onPath(String program) {
    return Stream.of(System.getenv("PATH").split(File.pathSeparator))
        .map(folder -> Path.of(folder, program))
        .filter(Files::isExecutable)
        .findFirst()
        .orElseThrow()
        .toFile();
  }

  public void open(Path page) {
    open(page.toUri());
  }

  public void open(URI page) {
    driver.get(page.toString());
  }

  /** Returns once a script has made such an element. */
  public void await(String selector) {
    driver.manage().timeouts().implicitlyWait(TestCluster.PATIENCE);
    driver.findElement(By.cssSelector(selector));
    driver.manage().timeouts().implicitlyWait(Duration.ZERO);
  }

  public byte[] screenshot() {
    return driver.getScreenshotAs(OutputType.BYTES);
  }

  public void press(CharSequence... keys) {
    new Actions(driver).sendKeys(keys).perform();
  }

  public void click(String selector) {
    driver.findElement(By.cssSelector(selector)).click();
  }

  /** What a reader can see of the first such element. */
  public String text(String selector) {
    return driver.findElement(By.cssSelector(selector)).getText();
  }

  public List<WebElement> all(String selector) {
    return driver.findElements(By.cssSelector(selector));
  }

  @Override
  public void close() {
    try {
      assertThat(driver.manage().logs().get(LogType.BROWSER).getAll()).isEmpty();
    } finally {
      driver.quit();
    }
  }
}
