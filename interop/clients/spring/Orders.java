import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.springframework.amqp.AmqpException;
import org.springframework.amqp.core.*;
import org.springframework.amqp.rabbit.annotation.*;
import org.springframework.amqp.rabbit.config.SimpleRabbitListenerContainerFactory;
import org.springframework.amqp.rabbit.connection.*;
import org.springframework.amqp.rabbit.core.*;
import org.springframework.context.annotation.*;

/**
 * Orders with correlated confirms, a transacted listener that passes them on,
 * and calls by direct reply-to. All recovery is Spring's own.
 */
@Configuration(proxyBeanMethods = false)
@EnableRabbit
public class Orders {
    static final Set<Integer> shipped = ConcurrentHashMap.newKeySet();

    @Bean
    CachingConnectionFactory connections() {
        var connections = new CachingConnectionFactory();
        connections.setUri(System.getenv("AMQP_URL") + "%2F");
        // A channel cannot have both confirms and transactions, and the listeners use the latter.
        var publishing = new CachingConnectionFactory(connections.getRabbitConnectionFactory());
        publishing.setPublisherConfirmType(CachingConnectionFactory.ConfirmType.CORRELATED);
        connections.setPublisherConnectionFactory(publishing);
        return connections;
    }

    @Bean
    RabbitAdmin admin(CachingConnectionFactory connections) {
        return new RabbitAdmin(connections);
    }

    @Bean
    Declarables topology() {
        var shop = new DirectExchange("shop");
        var orders = QueueBuilder.durable("orders").quorum().deliveryLimit(5).build();
        return new Declarables(shop, orders, BindingBuilder.bind(orders).to(shop).with("new"),
                QueueBuilder.durable("shipped").quorum().singleActiveConsumer().build(),
                QueueBuilder.durable("prices").build());
    }

    @Bean
    SimpleRabbitListenerContainerFactory rabbitListenerContainerFactory(CachingConnectionFactory connections) {
        var factory = new SimpleRabbitListenerContainerFactory();
        factory.setConnectionFactory(connections);
        factory.setChannelTransacted(true);
        factory.setRecoveryInterval(500L);
        return factory;
    }

    @RabbitListener(queues = "orders")
    @org.springframework.messaging.handler.annotation.SendTo("/shipped")
    public String ship(String order) {
        return order;
    }

    @RabbitListener(queues = "shipped")
    public void note(String order) {
        shipped.add(Integer.valueOf(order));
    }

    @RabbitListener(queues = "prices")
    public String price(String order) {
        return "price of " + order;
    }

    /** Reports false if the connection closed before both answers came. */
    static boolean order(RabbitTemplate template, String order) throws Exception {
        try {
            var sent = new CorrelationData();
            template.convertAndSend("shop", "new", order, sent);
            return sent.getFuture().get().ack() && ("price of " + order).equals(template.convertSendAndReceive("prices", (Object) order));
        } catch (AmqpException e) {
            System.out.println("reconnecting: " + e);
            return false;
        }
    }

    public static void main(String[] args) throws Exception {
        var stop = CompletableFuture.runAsync(() -> new java.util.Scanner(System.in).hasNext());
        try (var context = new AnnotationConfigApplicationContext(Orders.class)) {
            var template = new RabbitTemplate(context.getBean(CachingConnectionFactory.class).getPublisherConnectionFactory());
            int confirmed = 0;
            for (; !stop.isDone(); confirmed++) {
                while (!order(template, String.valueOf(confirmed))) {
                    Thread.sleep(200);
                }
                do {
                    Thread.sleep(10);
                } while (!shipped.contains(confirmed));
                System.out.println("round trip");
            }
            System.out.println("all " + confirmed + " confirmed orders were shipped");
        }
        System.exit(0);
    }
}
