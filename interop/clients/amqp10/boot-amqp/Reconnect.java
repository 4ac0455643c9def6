import java.io.IOException;
import java.net.*;
import java.util.concurrent.*;
import org.apache.qpid.protonj2.client.*;
import org.apache.qpid.protonj2.client.impl.ClientConnection;

/** Resets ProtonJ2's connection while some sends wait for the library's thread. It fails unless the library then greets on a new socket. */
public class Reconnect {
    static final ExecutorService threads = Executors.newCachedThreadPool();

    public static void main(String[] args) {
        try {
            play(URI.create(args[0]), Integer.parseInt(args[1]));
            System.exit(0);
        } catch (Exception e) {
            e.printStackTrace();
            System.exit(1);
        }
    }

    static void play(URI url, int sends) throws Exception {
        var proxy = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
        Future<Socket> first = threads.submit(() -> {
            Socket client = proxy.accept(), broker = new Socket(url.getHost(), url.getPort());
            threads.submit(() -> client.getInputStream().transferTo(broker.getOutputStream()));
            threads.submit(() -> broker.getInputStream().transferTo(client.getOutputStream()));
            return client;
        });
        String[] login = url.getUserInfo().split(":");
        var options = new ConnectionOptions().user(login[0]).password(login[1]).reconnectEnabled(true);
        Connection connection = Client.create().connect(proxy.getInetAddress().getHostAddress(), proxy.getLocalPort(), options);
        Sender sender = connection.openSender("/exchanges/amq.fanout");
        sender.send(Message.create("before")).awaitSettlement();

        var release = new Semaphore(0);
        var held = new Semaphore(0);
        var scheduler = ClientConnection.class.getDeclaredMethod("getScheduler");
        scheduler.setAccessible(true);
        ((Executor) scheduler.invoke(connection)).execute(() -> {
            held.release();
            release.acquireUninterruptibly();
        });
        held.acquire();
        for (int i = 0; i < sends; i++) {
            var sending = new Thread(() -> {
                try {
                    sender.send(Message.create("during")).awaitSettlement();
                } catch (Exception e) {
                    System.out.println("a send failed: " + e);
                }
            });
            for (sending.start(); sending.getState() != Thread.State.WAITING; ) {
                Thread.sleep(10);
            }
        }
        first.get().setSoLinger(true, 0);
        first.get().close();
        Thread.sleep(200);
        release.release();

        proxy.setSoTimeout(60_000);
        Socket next = proxy.accept();
        next.setSoTimeout(10_000); // A broker waits as long for a greeting.
        try {
            if (next.getInputStream().read() != 'A') {
                throw new IOException("the new connection has no protocol header");
            }
        } catch (SocketTimeoutException e) {
            throw new IOException("the new connection stays silent", e);
        }
    }
}
