import jakarta.jms.*;
import org.apache.qpid.jms.JmsConnectionFactory;

/**
 * A plain listener that answers each job with two results, and has no recovery of its own. It prints each job that it has done.
 * Its arguments are the options of its URL, whether its results are persistent, and how many jobs it acknowledges at a time.
 */
public class Worker {
    static int unacknowledged;

    public static void main(String[] args) throws Exception {
        var url = "amqp://" + Orders.URL.getHost() + ":" + Orders.URL.getPort() + "?" + args[0];
        var connection = new JmsConnectionFactory(url).createConnection(Orders.USER, Orders.PASSWORD);
        int batch = Integer.parseInt(args[2]);
        var session = connection.createSession(batch > 1 ? Session.CLIENT_ACKNOWLEDGE : Session.AUTO_ACKNOWLEDGE);
        var producer = session.createProducer(session.createQueue("/queues/results"));
        producer.setDeliveryMode(Boolean.parseBoolean(args[1]) ? DeliveryMode.PERSISTENT : DeliveryMode.NON_PERSISTENT);
        session.createConsumer(session.createQueue("/queues/jobs")).setMessageListener(job -> {
            try {
                String name = new String(job.getBody(byte[].class));
                for (String part : new String[] {"a", "b"}) {
                    var result = session.createBytesMessage();
                    result.writeBytes((name + part).getBytes());
                    producer.send(result);
                }
                Thread.sleep(5); // So its ack often crosses a refusal, or follows it.
                if (batch > 1 && ++unacknowledged % batch == 0) {
                    job.acknowledge();
                }
            } catch (JMSException | InterruptedException e) {
                System.out.println("gave up: " + e);
            }
            System.out.println("done");
        });
        connection.start();
        Thread.currentThread().join();
    }
}
