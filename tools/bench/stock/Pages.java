// java Pages.java OWN POSTGRES FOLDER: the stock shop's servlet, which takes its pages from PostgreSQL.
import com.zaxxer.hikari.HikariDataSource;
import jakarta.servlet.http.HttpServlet;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import org.apache.catalina.LifecycleException;
import org.apache.catalina.startup.Tomcat;

public class Pages extends HttpServlet {
  private final HikariDataSource pool = new HikariDataSource();

  @Override
  protected void doGet(HttpServletRequest request, HttpServletResponse reply) throws IOException {
    try (Connection database = pool.getConnection();
        PreparedStatement lookUp = database.prepareStatement("SELECT page FROM pages WHERE name = ?")) {
      lookUp.setString(1, request.getRequestURI());
      ResultSet found = lookUp.executeQuery();
      found.next();
      byte[] page = found.getBytes(1);
      reply.setContentLength(page.length);
      reply.getOutputStream().write(page);
    } catch (SQLException error) {
      throw new IOException(error);
    }
  }

  public static void main(String[] words) throws LifecycleException {
    Pages pages = new Pages();
    pages.pool.setJdbcUrl("jdbc:postgresql://" + words[1] + "/postgres?user=postgres");
    Tomcat tomcat = new Tomcat();
    tomcat.setBaseDir(words[2]);
    tomcat.setPort(Integer.parseInt(words[0].split(":")[1]));
    tomcat.getConnector().setProperty("address", words[0].split(":")[0]);
    // The load pauses between turns, and a request that meets a closing connection would end the benchmark.
    tomcat.getConnector().setProperty("keepAliveTimeout", "-1");
    Tomcat.addServlet(tomcat.addContext("", null), "pages", pages).addMapping("/*");
    tomcat.start();
    tomcat.getServer().await();
  }
}
